/** The public Java client API. Start with {@link io.domicile.client.DomicileClient}. */
@NullMarked
package io.domicile.client;

import org.jspecify.annotations.NullMarked;
