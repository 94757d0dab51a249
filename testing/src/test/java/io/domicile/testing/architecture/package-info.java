/** Rules on the structure of the product's classes and schemas. */
package io.domicile.testing.architecture;
