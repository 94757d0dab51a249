/** Paces the bytes of background work evenly, so that no commit waits behind a burst. */
@NullMarked
package io.domicile.storage.schedule;

import org.jspecify.annotations.NullMarked;
