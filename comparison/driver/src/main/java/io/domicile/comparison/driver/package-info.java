/** The closed-loop kv driver and its answer checks, shared by all stores. */
package io.domicile.comparison.driver;
