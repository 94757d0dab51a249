/** Finds latent damage in the background: it reads the store from the device, and compares customers between replicas. */
@NullMarked
package io.domicile.core.scrub;

import org.jspecify.annotations.NullMarked;
