# ignore-rule-in-other-encoding: a rule in Windows-1252 or in appended UTF-16 excludes nothing

Ids: ignore-rule-in-other-encoding. Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom** With `clé.h` in Windows-1252, with a line that PowerShell's `>>` had appended, or with the first line of an appended file with a BOM, the named file reached the pool without a notice.

**Cause** The file was decoded by its first BOM, and all other bytes became patterns.

**Fix** A BOM is dropped at the start of any line. An `.allstopignore` with a NUL byte, a rule that is not UTF-8, or a last line of UTF-8 after UTF-16LE counts as unreadable: a scan fails with its line, and a build withholds its directory. A `.gitignore` is still read as Git reads it.
The other rules of such a file still apply to their links; the first version dropped them, which a tester showed as a leak.

Pairs of ASCII bytes are valid UTF-16, so an even number of them went unnoticed after UTF-16BE, between lines of UTF-16, or without a final newline. The bytes of a file in UTF-16 are now also split into lines, and one without a NUL or control byte is refused.
Applying the rules of both readings was rejected: it would drop an appended negation silently, and let a name in Chinese exclude unrelated files.

**Test** `TestUTF8WithinUTF16IsRefused`, `TestRuleBesideOneInAnotherEncodingStillApplies`, `TestIgnoreFileInAnotherEncodingIsRefused` and `TestIgnoreFileMayHaveAnAppendedBOMAndAnyComment` (internal/store/workspace).

**Cost** A rule for a name that is not UTF-8 now needs a wildcard. Some valid UTF-16 cannot be told from appended text, and is refused with the advice to save it as UTF-8: a line that begins with CJK characters up to one with the byte 0x0A, such as `上`, or a last line of only such characters without a newline.
