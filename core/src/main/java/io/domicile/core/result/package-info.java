/** The stored results by which each write takes effect at most once. {@link ResultStore} is the only entry point. */
@NullMarked
package io.domicile.core.result;

import org.jspecify.annotations.NullMarked;
