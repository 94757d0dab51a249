/** Owns the record store that is built on RocksDB, and erases by compaction. */
@NullMarked
package io.domicile.storage.rocksdb;

import org.jspecify.annotations.NullMarked;
