/** Reads and writes the protobuf encoding of frequent messages in place, without allocation. */
@NullMarked
package io.domicile.protocol.codec;

import org.jspecify.annotations.NullMarked;
