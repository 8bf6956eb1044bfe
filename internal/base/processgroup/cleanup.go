package processgroup

import "time"

// CleanupTimeout is how long processes get to exit after a signal that they can handle, before SIGKILL follows.
const CleanupTimeout = 5 * time.Second
