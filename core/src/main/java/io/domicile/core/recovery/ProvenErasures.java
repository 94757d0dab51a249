package io.domicile.core.recovery;

import io.domicile.protocol.Digest;
import java.util.NavigableSet;

/** The customers of one shard whom an operator or a witness has shown to be erased, here or in another jurisdiction. */
record ProvenErasures(NavigableSet<Digest> local, NavigableSet<Digest> foreign) {}
