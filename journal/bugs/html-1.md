# html-1: the report showed different native stacks as one

Ids: html-1. Tier 1. Status: fixed

**Found by** an independent model that compared the report with `allstop inspect`.

**Symptom** Tests that hung at different C lines appeared as one, under "2 threads have this stack".

**Cause** Samples were chosen by Starlark stack alone.

**Fix** The report fetches the stacks of all commands, splits each group by them and by the failure, and shows a sample of each part. It counts the parts beyond its limit.

**Test** `TestHTMLReportShowsEachNativeStack` in `test/native`.

**Cost** A report now unwinds every frozen command, as `inspect native` does.
