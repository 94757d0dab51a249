/** The client, peer and border connections of one shard. All of it runs on the shard's event loop. */
@NullMarked
package io.domicile.server.net;

import org.jspecify.annotations.NullMarked;
