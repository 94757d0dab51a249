/** The backup agent: it follows the feed into a repository, erases on request, and reads the repository at any retained time. */
@NullMarked
package io.domicile.core.backup;

import org.jspecify.annotations.NullMarked;
