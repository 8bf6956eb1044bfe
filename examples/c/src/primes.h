#ifndef PRIMES_H
#define PRIMES_H

/* Returns the number of primes below limit. */
int count_primes(int limit);

#endif
