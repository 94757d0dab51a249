/**
 * Routing, residence checks, retries and failure detection, without threads, sockets or a system clock. Not a stable
 * API: it is public so that the simulator can run it.
 */
@NullMarked
package io.domicile.client.internal;

import org.jspecify.annotations.NullMarked;
