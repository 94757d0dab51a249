/** The benchmark's entry point, and the interface through which it reaches a cluster. */
package io.domicile.bench;
