/**
 * Drives a cluster: loads the data, generates requests, changes placements, injects faults and reads the final state.
 *
 * <p>Each customer belongs to one worker thread for the whole measurement, so its model needs no lock.
 */
package io.domicile.bench.load;
