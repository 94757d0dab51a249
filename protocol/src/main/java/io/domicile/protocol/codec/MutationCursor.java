package io.domicile.protocol.codec;

import org.jspecify.annotations.Nullable;

/** A reusable cursor over the result of {@link ChangeView#getEncodedMutations}, or a copy of it. */
public final class MutationCursor {
    private final ProtoReader reader = new ProtoReader();
    private final RecordView mutation = new RecordView();

    /** Starts an iteration. The result is valid until the next mutation is read, and null if there is none. */
    public @Nullable RecordView readFirstMutation(Slice encodedMutations) {
        reader.wrap(encodedMutations);
        return readNextMutation();
    }

    public @Nullable RecordView readNextMutation() {
        if (!reader.hasRemaining()) {
            return null;
        }
        reader.readTag();
        int outerLimit = reader.enterMessage();
        mutation.readFields(reader);
        reader.exitMessage(outerLimit);
        return mutation;
    }

    /** Starts an iteration that decodes only the keys. */
    public @Nullable Slice readFirstKey(Slice encodedMutations) {
        reader.wrap(encodedMutations);
        return readNextKey();
    }

    public @Nullable Slice readNextKey() {
        if (!reader.hasRemaining()) {
            return null;
        }
        reader.readTag();
        int outerLimit = reader.enterMessage();
        Slice key = mutation.readKey(reader);
        reader.exitMessage(outerLimit);
        return key;
    }

    /** Throws {@link MalformedMessageException} unless every mutation decodes. */
    public void validateMutations(Slice encodedMutations) {
        reader.wrap(encodedMutations);
        while (reader.hasRemaining()) {
            readNextMutation();
        }
    }

    /** Drops the references to the viewed array. */
    public void clear() {
        reader.clear();
        mutation.clear();
    }
}
