/**
 * The deterministic simulator. It runs the production shards, storage and client logic of three jurisdictions on one
 * thread, injects faults drawn from a seed, and checks the promises as events happen. {@code Simulation} is one run.
 */
package io.domicile.testing.simulation;
