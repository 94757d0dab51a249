package io.domicile.core.recovery;

import io.domicile.protocol.Digest;
import java.util.NavigableSet;

/** The customers of one shard whom an operator has shown to be erased, in this jurisdiction or in another one. */
record ProvenErasures(NavigableSet<Digest> local, NavigableSet<Digest> foreign) {}
