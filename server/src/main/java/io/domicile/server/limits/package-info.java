/** Node-wide limits on the memory and connections of clients, which keep the rest for storage and replication. */
@NullMarked
package io.domicile.server.limits;

import org.jspecify.annotations.NullMarked;
