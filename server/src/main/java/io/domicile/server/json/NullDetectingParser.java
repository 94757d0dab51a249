package io.domicile.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the first null of a document, which the mapped record cannot tell from an absent field. */
final class NullDetectingParser extends JsonParserDelegate {
    private final List<String> ignoredPaths;
    private @Nullable String firstNullPath;

    NullDetectingParser(JsonParser parser, List<String> ignoredPaths) {
        super(parser);
        this.ignoredPaths = ignoredPaths;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token == JsonToken.VALUE_NULL && firstNullPath == null) {
            String path = getParsingContext()
                    .pathAsPointer()
                    .toString()
                    .replaceAll("/([0-9]+)", "[$1]")
                    .replaceFirst("^/", "")
                    .replace('/', '.');
            firstNullPath = ignoredPaths.contains(path) ? null : path;
        }
        return token;
    }

    /** Returns a path such as {@code operations[0].min}, or null if the document has no null. */
    @Nullable
    String getFirstNullPath() {
        return firstNullPath;
    }
}
