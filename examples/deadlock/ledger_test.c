// Usage: ledger_test CASE SECONDS. Each case transfers money between two accounts on a second thread.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

enum { ACCOUNT_COUNT = 1009, INITIAL_BALANCE = 100 };

struct account {
    int id;
    long balance;
    pthread_mutex_t lock;
};

static struct account accounts[ACCOUNT_COUNT];

static void transfer(struct account *source, struct account *target, long amount) {
    pthread_mutex_lock(&source->lock);
    pthread_mutex_lock(&target->lock);
    source->balance -= amount;
    target->balance += amount;
    pthread_mutex_unlock(&target->lock);
    pthread_mutex_unlock(&source->lock);
}

static void *run_transfer(void *argument) {
    int number = atoi(argument);
    transfer(&accounts[number % ACCOUNT_COUNT], &accounts[(3 * number + 575) % ACCOUNT_COUNT], 25);
    return NULL;
}

int main(int argument_count, char **arguments) {
    for (int id = 0; id < ACCOUNT_COUNT; id++) {
        accounts[id] = (struct account){id, INITIAL_BALANCE, PTHREAD_MUTEX_INITIALIZER};
    }
    pthread_t thread;
    if (argument_count != 3 || pthread_create(&thread, NULL, run_transfer, arguments[1]) != 0) {
        return 2;
    }
    pthread_join(thread, NULL);
    sleep(atoi(arguments[2]));
    long total = 0;
    for (int id = 0; id < ACCOUNT_COUNT; id++) {
        total += accounts[id].balance;
    }
    return total != ACCOUNT_COUNT * INITIAL_BALANCE;
}
