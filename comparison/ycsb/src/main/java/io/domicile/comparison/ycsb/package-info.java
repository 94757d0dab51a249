/** The YCSB binding for Domicile. */
package io.domicile.comparison.ycsb;
