# A non-ASCII argument was refused under a locale that is not installed

**Found by** a model that tested the released version.

**Symptom.** With `LANG` set to a UTF-8 locale that the host lacks, a command refused a non-ASCII argument.

**Cause.** Such a process runs in the C locale. The launcher replaced only a locale that was named `C` or `POSIX`.

**Fix.** It selects `C.UTF-8` for every UTF-8 locale too.

**Test.** `LauncherIT.decodesArgumentsAsUtf8IfALocaleIsNotInstalled`.

**Cost.** The C library's error messages are in English.
