# The loss of a zone on separate machines

## Question

On one host a killed process resets its connections, and all nodes share their cores. Are stops complete again within 6 s when a zone of
real machines falls silent, with its controller and routers, while each node carries the Pool's load and builds are paused?
The smallest pool that answers this has three zones, so that two keep a majority of the controllers, and 20 nodes in each, so that a build spans all three.
