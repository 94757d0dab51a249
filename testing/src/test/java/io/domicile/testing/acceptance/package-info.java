/** End-to-end tests that drive a cluster as a user does: with {@code bin/domicile}, curl and the Java client. */
package io.domicile.testing.acceptance;
