/** The read-only web console: its files, and the samples that its page polls. Its host authenticates the caller. */
@NullMarked
package io.domicile.server.console;

import org.jspecify.annotations.NullMarked;
