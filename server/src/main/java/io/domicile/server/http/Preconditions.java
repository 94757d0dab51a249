package io.domicile.server.http;

import static io.domicile.server.http.RequestHead.reportInvalid;

import io.domicile.client.Condition;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers {@code If-Match} and {@code If-None-Match} of a request for a record. Null stands for an absent one. */
record Preconditions(@Nullable EntityTags ifMatch, @Nullable EntityTags ifNoneMatch) {
    private static final Pattern ENTITY_TAG = Pattern.compile("[ \t]*(W/)?(\"?)([0-9]{1,18})\\2[ \t]*");

    /** The versions that one header lists. They are empty for {@code *}, which matches every version. */
    record EntityTags(List<Long> versions) {
        boolean matchesVersion(long version) {
            return versions.isEmpty() || versions.contains(version);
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
            if (ifNoneMatch != null && !ifNoneMatch.versions().isEmpty()) {
                throw reportInvalid("If-None-Match must be * in a write");
            }
            if (ifMatch != null && ifMatch.versions().size() > 1) {
                throw reportInvalid("If-Match must be * or one version in a write");
            }
            if (ifMatch != null && ifNoneMatch != null) {
                throw reportInvalid("If-Match contradicts If-None-Match");
            }
        }
        return new Preconditions(ifMatch, ifNoneMatch);
    }

    /** Returns the condition of a write. */
    Condition convertToCondition() {
        if (ifMatch == null) {
            return ifNoneMatch == null ? Condition.NONE : Condition.IF_ABSENT;
        }
        return ifMatch.versions().isEmpty()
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
        String value = RequestHeaders.getHeader(headers, name);
        if (value == null) {
            return null;
        }
        List<Long> versions = new ArrayList<>();
        if (!value.equals("*")) {
            for (String element : value.split(",", -1)) {
                Matcher tag = ENTITY_TAG.matcher(element);
                if (!tag.matches() || (tag.group(1) != null && !allowsWeakTags)) {
                    throw reportInvalid(name + " must be * or versions, such as \"7\"");
                }
                versions.add(Long.parseLong(tag.group(3)));
            }
        }
        return new EntityTags(versions);
    }
}
