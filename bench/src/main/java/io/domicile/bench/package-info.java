/** A benchmark's options, and the interface through which it reaches a cluster. */
package io.domicile.bench;
