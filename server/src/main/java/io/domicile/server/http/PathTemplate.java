package io.domicile.server.http;

import org.jspecify.annotations.Nullable;

/**
 * A path with the parameters {@code {id}} and {@code {name}}, each one nonempty segment. {@code {name...}} is the rest of
 * the path, and may be empty.
 */
record PathTemplate(String template) {
    /** The parameters, still percent-encoded. One that the template lacks is empty. */
    record Match(String id, String name) {}

    @Nullable
    Match matchPath(String path) {
        String id = "";
        String name = "";
        int pathIndex = 0;
        for (int index = 0; index < template.length(); index++) {
            if (template.charAt(index) != '{') {
                if (pathIndex == path.length() || path.charAt(pathIndex++) != template.charAt(index)) {
                    return null;
                }
                continue;
            }
            if (template.startsWith("{name...}", index)) {
                return new Match(id, path.substring(pathIndex));
            }
            int slashIndex = path.indexOf('/', pathIndex);
            String segment = path.substring(pathIndex, slashIndex < 0 ? path.length() : slashIndex);
            if (segment.isEmpty()) {
                return null;
            }
            if (template.startsWith("{id}", index)) {
                id = segment;
            } else {
                name = segment;
            }
            pathIndex += segment.length();
            index = template.indexOf('}', index);
        }
        return pathIndex == path.length() ? new Match(id, name) : null;
    }
}
