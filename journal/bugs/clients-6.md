# clients-6: times of directories and links, and extended attributes, were wrong on a node

Ids: clients-6. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A remote command saw the present for a directory, 1970 for a link, and no attributes. Times and attributes that it set were dropped.

**Cause** Facts and changes had times only for regular files, and nothing about attributes.

**Fix** Facts carry the times of links and directories, and a node keeps a directory's time while it adds entries. A command runs on the client if it sets the time of a directory or link, sets an attribute, replaces a file that has one, or looks up such a file. A compilation may read one. For a command other than a known compiler or linker, the time of a directory comes from the hints or from a query that no cache keeps, and includes pending outputs.

**Test** `TestTimesAndModesOfDirectoriesAndLinksAreRight` and `TestCommandThatMeetsExtendedAttributesRunsOnTheClient` in `test/userfiles`. `TestTimeOfADirectoryWithOutputsIsTheClients` covers a directory with outputs.

**Cost** Such a command makes one round trip to the client for each directory outside the hints and the system directories. One `llistxattr` for each fact and change, and one `utimensat` for each entry that a node creates; not measured. `cp -a` or `tar -x` of directories runs on the client.

Verifying the time of a directory was rejected. Every shell examines its working directory, and a node cannot tell whether it uses the time, so each output would make all concurrent commands run again.
