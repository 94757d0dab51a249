# An operator's command named a missing file instead of the missing role

**Found by** a model that followed the manual with one cluster directory per role.

**Symptom.** With only the key of `app` or `monitor`, `status` printed a `NoSuchFileException` for `admin.pem`.

**Cause.** The selection of a role for such commands did not consider those two.

**Fix.** It takes them last, so the node answers `permission_denied` and names the role that is needed.

**Test.** `RolesIT.statusNamesInsufficientRoleOfDirectory`.
