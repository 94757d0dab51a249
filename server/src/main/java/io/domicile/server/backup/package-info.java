/** The process of a backup agent: its files, threads, client and HTTP port. */
@NullMarked
package io.domicile.server.backup;

import org.jspecify.annotations.NullMarked;
