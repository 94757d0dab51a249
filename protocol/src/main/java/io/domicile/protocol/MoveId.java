package io.domicile.protocol;

/** Names one move attempt of one customer, as {@code <digest>-<attempt>}. It holds no contents. */
public record MoveId(Digest digest, int attempt) {
    /** Parses the output of {@link #toString}. */
    public static MoveId parse(String text) {
        if (!text.matches("[0-9a-f]{32}-[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException("a move id is 32 hexadecimal digits, '-' and an attempt number");
        }
        return new MoveId(Digest.parseHex(text.substring(0, 32)), Integer.parseInt(text.substring(33)));
    }

    @Override
    public String toString() {
        return digest + "-" + attempt;
    }
}
