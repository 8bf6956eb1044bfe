# Stops on 300 separate machines

## Question

On one host all nodes share their cores and a loopback, so neither the coordinator's packet rate nor a few slow machines show. With the Pool's load on each of 300 machines, how does a stop
compare with the bare barrier and with the release, and does moving threads off late nodes shorten it? The barrier grows with the number of machines, so a smaller pool does not answer this.
