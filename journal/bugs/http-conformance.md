# Deviations from RFC 9110 and RFC 9112, and two encodings of JSON

| Fault | Now |
|---|---|
| No `Date`; no `Cache-Control` without a body | One function creates every response. |
| A missing or invalid `Host` was accepted | 400, before routing. |
| A target in absolute form was 404 | Its authority replaces `Host`, also for the check of `Origin`. |
| `"07"` matched version 7; foreign tags, empty list elements and repeated lines were 400 | Tags are opaque strings in a list. |
| Date conditions were 400 | Ignored, since records have no date. |
| JSON in UTF-16 or UTF-32 passed the check for UTF-8, and Jackson then detected the other encoding | Jackson gets a `Reader`. Disabling `CHARSET_DETECTION` instead threw a `NullPointerException` inside Jackson. |

Deviations that stay, because a refusal changes nothing and names its cause: a write with only a date condition, a write with
a condition that is neither `*` nor one `If-Match` version, and a tag condition on anything but a record are 400.
