# What the HTML report contains

## The problem

The first report failed three of four trials in a browser. Its charts said where threads were, but not why. It had the unlabelled locals of one
frame of one thread, and none at a pause, so a deadlock had no source. It showed two messages of each of eight mailboxes, without counts by sender.
Its filter searched for substrings, so `activity=join` matched nothing. Its state lived in script variables, which Back did not restore.
The page of `examples/hang` was 426 px wide in a window of 390 px.

## Which threads get variables

A static page cannot fetch on demand, so the choice is made when it is written.

| Option | Result |
|---|---|
| Only the thread that hit | The first design. A pause or a deadlock has no such thread. |
| Every thread | Not built. It needs a request for each frame, and for a dump a serial replay of the whole build. A dump already serves this purpose. |
| Hits, members of a deadlock, and one thread of each other stack | Chosen. At most 48 threads, whatever the size of the build. |

The outlier is often the cause, so half of the samples go to the rarest stacks. Threads in commands share a Starlark stack whether or not their command hangs, so
the sample is the command that has run longest. A deadlock of `receive_message` calls has no cycle, and shows one thread of each stack instead.

A live stop fetches 16 threads at a time. A dump takes one at a time, because the replayer keeps the state of only a few threads.

## Messages

Counts by sender need every pending message. They come in one stream, and only those that the page keeps are decoded. A fixed number for each mailbox would be
too few for one full mailbox and too many for 4,000. The mailboxes therefore share 4 MiB, from the smallest to the fullest, and each passes on what it does not
use. Senders take turns, so that a flood does not hide a rare sender. The script creates a row only when its parent is expanded.

## The filter

The page needs the filter in JavaScript. Compiling the Go code to WebAssembly would keep one implementation, but adds the Go runtime to every page and a build step; it was not tried.
The port has about 60 lines, and a browser test compares its thread ids and error messages with the command line's for 51 filters. Three details matter:

- The page shows escaped names, but the command line matches the original ones. The data has both where they differ.
- In a Ninja build, a merged stack has the rule in place of the target. The table had used merged stacks, in which `function=a.o` cannot match.
- Go's regular expressions take linear time and JavaScript's backtrack, so the port matches `*` with `indexOf`.

The URL fragment is the table's only state, and the input is set from it. Typing makes one history entry for each edit, not for each key.

## What the screenshots showed

Long values first had a box of three lines with a scrollbar. With hidden scrollbars, a cut dict looked complete. They now end in an ellipsis and expand on a click.
Line numbers had a fixed width of 48 px; they now have a grid column of their own, tested with six digits. At 390 px each table row wraps as a block.

## Cost

Old and new ran alternately, three times each, on a shared 32-core host with a load average near 90. The first row is five consecutive runs of each.

| Stop | Before | After |
|---|---|---|
| 3,841 threads in a deadlock, no messages: the cost of frames alone | 52–86 ms, 202 KB | 69–84 ms, 230 KB |
| 2 threads, 49,442 small messages in one mailbox: the cost of messages alone | 160–170 ms | 270–310 ms, 2.6 MB |
| 4,000 threads on 300 nodes, two of them lost; 4,494 messages; one command | 155–171 ms, 277 KB | 219–301 ms, 756 KB |
| 3,999 mailboxes with 50 messages of 1 KB each | 80–110 ms, 35 MiB resident | 720–800 ms, 377 MiB resident, 4.5 MB |

The last row is the price of exact counts: 200 MB are downloaded to keep 4. A request for message headers without values would avoid that, and would matter on a slow link. It is not built.

## Further figures at 611d0a7

The dump of the stop with 300 nodes gave its page in 165–235 ms. Chromium loaded that page in 0.55 s, and applied a filter in 30–48 ms.
