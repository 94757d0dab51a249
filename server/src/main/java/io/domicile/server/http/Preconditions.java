package io.domicile.server.http;

import static io.domicile.server.http.RequestHead.reportInvalid;

import io.domicile.client.Condition;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers {@code If-Match} and {@code If-None-Match} of a request for a record. Null stands for an absent one. */
record Preconditions(@Nullable EntityTags ifMatch, @Nullable EntityTags ifNoneMatch) {
    /** One list element of RFC 9110, section 8.8.3, with the empty elements around it. A version may lack its quotes. */
    private static final Pattern ENTITY_TAG = Pattern.compile(
            "[ \t,]*+(?<weak>W/)?(?:\"(?<quoted>[!#-~\\x80-\\xFF]*+)\"|(?<bare>[0-9]++))[ \t]*+(?:,[ \t,]*+|\\z)");

    /** Tags are compared as strings, so a number with a leading zero is no version. */
    private static final Pattern VERSION = Pattern.compile("0|[1-9][0-9]{0,17}");

    /**
     * The value of one header.
     *
     * @param isWildcard it is {@code *}, which matches every version
     * @param versions omits the tags that can match no version
     */
    record EntityTags(boolean isWildcard, List<Long> versions) {
        boolean matchesVersion(long version) {
            return isWildcard || versions.contains(version);
        }
    }

    /** Parses the headers, and throws {@code invalid_argument} if {@code endpoint} cannot honor them. */
    static Preconditions parse(Endpoint endpoint, HttpHeaders headers) {
        EntityTags ifMatch = parseEntityTags(headers, "If-Match", false);
        EntityTags ifNoneMatch = parseEntityTags(headers, "If-None-Match", true);
        if ((ifMatch != null || ifNoneMatch != null) && endpoint != Endpoint.GET_RECORD) {
            if (endpoint != Endpoint.PUT_RECORD && endpoint != Endpoint.DELETE_RECORD) {
                throw reportInvalid("If-Match and If-None-Match apply only to a record");
            }
            if (ifNoneMatch != null && !ifNoneMatch.isWildcard()) {
                throw reportInvalid("If-None-Match must be * in a write");
            }
            if (ifMatch != null && !ifMatch.isWildcard() && ifMatch.versions().size() != 1) {
                throw reportInvalid("If-Match must be * or one version in a write, such as \"7\"");
            }
            if (ifMatch != null && ifNoneMatch != null) {
                throw reportInvalid("If-Match contradicts If-None-Match");
            }
        }
        if (ifMatch == null && ifNoneMatch == null && !endpoint.isRead()) {
            RequestHeaders.refuseDateConditions(headers);
        }
        return new Preconditions(ifMatch, ifNoneMatch);
    }

    /** Returns the condition of a write. */
    Condition convertToCondition() {
        if (ifMatch == null) {
            return ifNoneMatch == null ? Condition.NONE : Condition.IF_ABSENT;
        }
        return ifMatch.isWildcard()
                ? Condition.IF_PRESENT
                : new Condition(OptionalLong.of(ifMatch.versions().getFirst()), false, false);
    }

    /**
     * Returns whether a read of a record with {@code version} is answered with 304.
     *
     * @throws DomicileException {@code condition_failed} if {@code If-Match} does not list the version
     */
    boolean checkNotModified(long version) {
        if (ifMatch != null && !ifMatch.matchesVersion(version)) {
            throw new DomicileException(
                    ErrorCode.CONDITION_FAILED, "If-Match does not list the record's version, which is " + version);
        }
        return ifNoneMatch != null && ifNoneMatch.matchesVersion(version);
    }

    private static @Nullable EntityTags parseEntityTags(HttpHeaders headers, String name, boolean allowsWeakTags) {
        if (!headers.contains(name)) {
            return null;
        }
        String value = String.join(",", headers.getAll(name));
        if (value.equals("*")) {
            return new EntityTags(true, List.of());
        }
        List<Long> versions = new ArrayList<>();
        Matcher tag = ENTITY_TAG.matcher(value);
        int offset = 0;
        do {
            if (!tag.region(offset, value.length()).lookingAt()) {
                throw reportInvalid(name + " must be * or versions, such as \"7\"");
            }
            String text = Objects.requireNonNullElse(tag.group("quoted"), tag.group("bare"));
            if ((allowsWeakTags || tag.group("weak") == null)
                    && VERSION.matcher(text).matches()) {
                versions.add(Long.parseLong(text));
            }
            offset = tag.end();
        } while (offset < value.length());
        return new EntityTags(false, versions);
    }
}
