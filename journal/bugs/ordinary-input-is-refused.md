# Ordinary times, id lists and import lines were refused

**Found by** a model that tested the command line with the output of other tools.

**Symptom.** `import` rejected `"expires_at": null`, `"_id": null` and array lines that end with a space. `expires_at` and `--since` refused a time with a
space, and the last microsecond of 9999. Only `export` decoded the JSON strings of an id list, and an id with a trailing space was reported as missing.

**Cause.** Times had three parsers and id lists two. The other checks were too narrow.

**Fix.** `Timestamps.parseTime` and `CustomerIdFile.parseId` are the only parsers. Trailing whitespace is refused by name and not trimmed, because an
id of an earlier release can end with it, so trimming could restore or move another customer. `customer list` quotes such an id.

**Test.** `TimeInputTest`, `CustomerIdFileTest` and `ImportWindowTest`.
