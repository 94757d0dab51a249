/** What a shard needs from its host, which is either a server process or the simulator. */
@NullMarked
package io.domicile.core.host;

import org.jspecify.annotations.NullMarked;
