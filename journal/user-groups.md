# Groups of users, and sharing from the start

## The problem

A build was readable by its owner and by users named in `share`, which needs the build's id. CI's builds belong to CI, so no engineer could open a failure unless a script shared each build with each person.
A misspelled name was accepted in silence. A new user got credentials in a file with a private key that the issuer had made.

This entry was written afterwards, from the code and the commits 5cfcb3cd and 85d5d943. The options below are arguments; none but the chosen one was built or timed.

## Decisions

| Question | Chosen | Other option, and its cost |
|---|---|---|
| Where is membership kept? | In the certificate, as `allstop://group/NAME`, at most 32. A controller needs no lookup, and the authority stays the only source of identity. | A table in Raft lets an administrator remove one member with one command. It is a second source of rights, which a restore of the controllers rolls back. |
| How does a member leave? | New credentials, and a revocation of the old serial number. `credentials revoke group` ends a whole group. | |
| How are groups told from users? | The prefix `@`, with which no user name can start. Both are in `BuildRecord.shared_with`, so no stored format changes. | A second list doubles each check and each limit. |
| When does CI share? | `BuildOptions.shared_with` is part of the submission's Raft command. | A `share` after the submission leaves a build unshared if CI dies between the two. |
| How does the flag reach a detached or debugged client? | `--share` sets `ALLSTOP_SHARE` in the process, and `Client.SubmitBuild` alone reads it. | Passing it through each kind of build. The variable's cost: `allstop test` lists it among those that it masks. |
| What is an unknown name? | One that no request has carried. Raft keeps the names of all callers and their groups, with one write for each new name. The share takes effect, with a notice. | A refusal would stop CI from sharing with a team before its first member has connected. |
| A debug session of a member? | It stores its user's groups, so the coordinator checks it again after each change of shares or revocations, also after a failover. | |
| Who makes a user's key? | `credentials request` does, on the user's machine; `issue --request` certifies it, and `accept` joins the two. | |

`allstop bazel` gives all its arguments to Bazel, so it takes `--share`, `--priority` and `--config` only before the first other one.

An upgraded pool has seen no names, so the first shares with its existing users can get the notice.

## Tests

| What | Test |
|---|---|
| Members open CI's failure; removal and revocation end access and sessions | `TestGroupMembersOpenTheBuildsThatCIShares` |
| The flag and the notice in `ninja`, `test` and `bazel` | `TestEveryKindOfBuildTakesAPriorityAndShares` |
| Restarts of each controller | `TestQueueQuotasAndGroupsOutlastTheControllers` |
| A build of 814fc310, shared after the upgrade | `TestReleasedPoolKeepsGroupsQuotasAndPriorities` |
| No private key changes hands | `TestUserGetsCredentialsWithoutReceivingAKey` |
