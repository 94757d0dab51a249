/**
 * The model of each customer and the checks of answers against it. It has no clock, threads or sockets.
 *
 * <p>A request takes a snapshot of the model before it is sent. Its answer must include everything that the snapshot
 * holds, and may include any write that was issued since. One thread at a time may use a customer's model.
 */
package io.domicile.bench.check;
