/**
 * The fault harness: it runs real server processes under load and random faults, and judges them only from outside, by
 * client histories, the bytes that each node receives, and raw files. {@link io.domicile.testing.harness.FaultTest}
 * wires it together.
 */
package io.domicile.testing.harness;
