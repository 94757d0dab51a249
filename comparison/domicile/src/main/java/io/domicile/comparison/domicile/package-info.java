/** The kv adapter for Domicile. */
package io.domicile.comparison.domicile;
