# Where event logs live

## The question for separate machines

A log that survives any two nodes needs two acknowledgements for each commit, instead of one. On one host a packet costs almost nothing and a round trip takes microseconds, so only
separate machines can show what that costs, and whether logs on the routers, which share packets with messages, are cheaper than logs on other nodes.
