package io.domicile.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ScanQuery;
import io.domicile.server.json.ScanCursors;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URLEncoder;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestHeadTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT    | ''                      | CREATE_CUSTOMER | ''
            GET    | ?consistency=quorum     | GET_CUSTOMER    | ''
            DELETE | ''                      | ERASE_CUSTOMER  | ''
            GET    | /records                | SCAN            | ''
            GET    | /records/a/b//c/        | GET_RECORD      | a/b//c/
            PUT    | /records/a+b%20c%2Fd    | PUT_RECORD      | a+b c/d
            DELETE | /records/%C3%A9%2525    | DELETE_RECORD   | é%25
            GET    | /records/moves/1/abort  | GET_RECORD      | moves/1/abort
            POST   | /transactions           | TRANSACT        | ''
            POST   | /rehome                 | REHOME          | ''
            POST   | /moves                  | START_MOVE      | ''
            GET    | /moves/m-1              | GET_MOVE        | m-1
            POST   | /moves/m-1/abort        | ABORT_MOVE      | m-1
            """)
    void routesAndDecodesPaths(String method, String suffix, Endpoint endpoint, String resourceName) {
        RequestHead head = parseHead(method, suffix);

        assertThat(head.getEndpoint()).isEqualTo(endpoint);
        assertThat(head.getCustomerId()).isEqualTo("eu:a/b+c");
        assertThat(head.getResourceName()).isEqualTo(resourceName);
    }

    @Property(seed = "1")
    void decodesEveryEncodedKey(@ForAll String key) {
        String encoded = URLEncoder.encode(key, UTF_8).replace("+", "%20");

        assertThat(parseHead("GET", "/records/" + encoded).getResourceName()).isEqualTo(key);
    }

    @Test
    void treatsUnescapedBytesAsUtf8() {
        String raw = new String("é".getBytes(UTF_8), ISO_8859_1);

        RequestHead head = parseHead("PUT", "/records/" + raw, "Idempotency-Key", raw);

        assertThat(head.getResourceName()).isEqualTo("é");
        assertThat(head.getOptions().idempotencyKey()).isEqualTo(Contents.ofUtf8("é"));
    }

    @Test
    void parsesConditions() {
        assertThat(parseHead("PUT", "/records/k", "If-Match", "\"7\"").getCondition())
                .isEqualTo(Condition.ifVersion(7));
        assertThat(parseHead("DELETE", "/records/k", "If-Match", "*").getCondition())
                .isEqualTo(Condition.IF_PRESENT);
        assertThat(parseHead("PUT", "/records/k", "If-None-Match", "*").getCondition())
                .isEqualTo(Condition.IF_ABSENT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "7"           | true  | true
            7             | true  | true
            W/"7"         | false | true
            "07"          | false | false
            "a,7,b"       | false | false
            ""            | false | false
            , "x" ,, "7", | true  | true
            """)
    void comparesEntityTagsAsOpaqueStrings(String tags, boolean matchesStrongly, boolean matchesWeakly) {
        Preconditions ifMatch = parseHead("GET", "/records/k", "If-Match", tags).getPreconditions();
        Preconditions ifNoneMatch =
                parseHead("GET", "/records/k", "If-None-Match", tags).getPreconditions();

        assertThat(ifNoneMatch.checkNotModified(7)).isEqualTo(matchesWeakly);
        if (matchesStrongly) {
            assertThat(ifMatch.checkNotModified(7)).isFalse();
        } else {
            assertThatThrownBy(() -> ifMatch.checkNotModified(7)).hasMessageContaining("condition_failed");
        }
    }

    @Test
    void joinsTheLinesOfAnEntityTagList() {
        RequestHead head = parseHead("GET", "/records/k", "If-None-Match", "\"6\"", "If-None-Match", "\"7\"");

        assertThat(head.getPreconditions().checkNotModified(7)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"GET,If-Modified-Since", "GET,If-Unmodified-Since", "GET,If-Range", "PUT,If-Unmodified-Since"})
    void ignoresADateBesideAVersion(String method, String name) {
        RequestHead head = parseHead(method, "/records/k", "If-Match", "\"7\"", name, "Wed, 06 Jan 2027 12:00:00 GMT");

        assertThat(head.getCondition()).isEqualTo(Condition.ifVersion(7));
    }

    @Test
    void continuesAScanOnlyWithItsOwnCursor() {
        ScanQuery expected = new ScanQuery(Contents.ofUtf8("a b;"), 5, true, true, Contents.ofUtf8("a b;/é"));
        String query = "/records?limit=5&keys_only=true&cursor=" + ScanCursors.encodeCursor(expected);

        assertThat(parseHead("GET", query + "&prefix=a+b;&reverse=true").parseScanQuery())
                .isEqualTo(expected);
        assertThatThrownBy(() -> parseHead("GET", query + "&prefix=a+b;").parseScanQuery())
                .hasMessageContaining("cursor does not come from");
        assertThatThrownBy(
                        () -> parseHead("GET", query + "&prefix=x&reverse=true").parseScanQuery())
                .hasMessageContaining("cursor does not come from");
    }

    @Test
    void treatsEmptyParametersAsAbsent() {
        assertThat(parseHead("GET", "/records?prefix=&limit=&reverse=&keys_only=&cursor=")
                        .parseScanQuery())
                .isEqualTo(ScanQuery.ofPrefix(""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET  | /records/SECRET%zz          |                  |         | malformed percent escape
            GET  | /records/SECRET%            |                  |         | malformed percent escape
            GET  | /records/SECRET%FF          |                  |         | not valid UTF-8
            GET  | /records/SECRET#1           |                  |         | %23
            GET  | /records/k?SECRET           |                  |         | unknown parameter
            GET  | /records?prefix=SECRET%f    |                  |         | malformed percent escape
            GET  | /records?prefix=%C0%AF      |                  |         | not valid UTF-8
            GET  | /records?limit=1&limit=2    |                  |         | limit is repeated
            GET  | /records?limit=-1           |                  |         | limit must be an integer
            GET  | /records?reverse=SECRET     |                  |         | reverse must be true or false
            GET  | /records?cursor=SECRET!     |                  |         | cursor does not come from
            GET  | /records?consistency=SECRET |                  |         | consistency must be
            PUT  | /records/k                  | If-Match         | W/"7"   | If-Match must be
            PUT  | /records/k                  | If-Match         | "7      | If-Match must be
            PUT  | /records/k                  | If-Match         | "07"    | If-Match must be
            PUT  | /records/k                  | If-Match         | ,       | If-Match must be
            PUT  | /records/k                  | If-Match         | *, "7"  | If-Match must be
            PUT  | /records/k                  | If-None-Match    | "x"     | If-None-Match must be *
            PUT  | /records/k                  | If-None-Match    | "7"     | If-None-Match must be *
            PUT  | /records/k                  | Idempotency-Key  | ''      | Idempotency-Key is empty
            PUT  | /records/k                  | Content-Encoding | gzip    | not supported
            PUT  | /records/k                  | If-Match         | "7","8" | one version
            GET  | /records/k                  | If-Match         | SECRET  | If-Match must be
            GET  | /records/k                  | If-None-Match    | ''      | If-None-Match must be
            GET  | /records                    | If-None-Match    | *       | apply only to
            GET  | /records?keys_only          |                  |         | needs '='
            GET  | /records?reverse&limit=1    |                  |         | needs '='
            POST | /transactions               | If-Match         | "7"     | apply only to
            """)
    void rejectsMalformedInputWithoutQuotingIt(
            String method, String suffix, String header, String value, String expectedMessage) {
        String[] headers = header == null ? new String[0] : new String[] {header, value};

        assertThatThrownBy(() -> parseHead(method, suffix, headers).parseScanQuery())
                .isInstanceOf(DomicileException.class)
                .hasMessageContaining("invalid_argument")
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("SECRET");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Range                     | bytes=0-1
            Content-Range             | bytes 0-1/9
            If-Range                  | "7"
            If-Modified-Since         | Wed, 06 Jan 2027 12:00:00 GMT
            If-Unmodified-Since       | Wed, 06 Jan 2027 12:00:00 GMT
            Transfer-Encoding         | gzip, chunked
            Content-Transfer-Encoding | base64
            Content-Type              | Multipart/Form-Data; boundary=SECRET
            Content-MD5               | SECRET
            Content-Digest            | sha-256=:SECRET:
            Expect                    | SECRET
            X-HTTP-Method-Override    | DELETE
            X-Idempotency-Key         | SECRET
            Domicile-Jurisdiction     | us
            """)
    void rejectsAHeaderThatItCannotHonor(String name, String value) {
        assertThatThrownBy(() -> parseHead("PUT", "/records/k", name.toUpperCase(Locale.ROOT), value))
                .hasMessageContainingAll("invalid_argument", name, "not supported")
                .hasMessageNotContaining("SECRET");
    }

    @ParameterizedTest
    @CsvSource({
        "Idempotency-Key,k",
        "Content-Encoding,identity",
        "Transfer-Encoding,chunked",
        "Content-Type,text/plain",
        "Expect,100-continue",
        "Host,node",
        "Origin,null",
        "Sec-Fetch-Site,none"
    })
    void rejectsARepeatedHeader(String name, String value) {
        assertThatThrownBy(() -> parseHead("PUT", "/records/k", name, value, name, value))
                .hasMessageContaining("header " + name + " is repeated");
    }

    private static RequestHead parseHead(String method, String suffix, String... headers) {
        HttpRequest request = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), "/v1/customers/eu%3Aa%2Fb+c" + suffix);
        for (int index = 0; index < headers.length; index += 2) {
            request.headers().add(headers[index], headers[index + 1]);
        }
        if (!request.headers().contains("Host")) {
            request.headers().set("Host", "node");
        }
        return RequestHead.parse(request);
    }
}
