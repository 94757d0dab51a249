/** The offline audit of data directories: which data may be on a node, and what its raw bytes hold. */
@NullMarked
package io.domicile.cli.audit;

import org.jspecify.annotations.NullMarked;
