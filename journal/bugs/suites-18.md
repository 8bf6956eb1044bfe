# suites-18: parallel tests got the same directory or pid

Ids: suites-18, reports/process_id_profile_files. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner, and an independent model that wrote inputs after public bug reports.

**Symptom** Two tests both succeeded with `mkdir run3`, and one result was lost. Eight tests wrote one `%p.profraw`.

**Cause** Verification and acceptance are two steps, and only updates of files were checked between them. Every command on a node had the pid 100.

**Fix** Any change of a path that another run has changed since the hints makes the run repeat. A directory that has appeared on the disk meanwhile fails the installation. Each test has a seed, from which its node derives a first pid.

**Test** `TestTestsOnNodesHaveDistinctProcessIDs` in `test/suites`, and `TestOnlyOneCreationOfADirectorySucceeds` in `outputdownload`, which orders the race by hand.

**Cost** Commands that write one path at the same time repeat more often. First pids are 1,021 apart, so tests with more processes than that can still share one.
