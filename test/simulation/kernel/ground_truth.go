package kernel

// IsLogFrozenAtPartialStop is set if the first announcement of the latest stop was partial. A patch of the debug server writes it.
var IsLogFrozenAtPartialStop bool
