package membership

// GetHighestSubscribedIndex returns the index of the newest view that a subscriber already had.
func (r *Registry) GetHighestSubscribedIndex() (index uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, entry := range r.nodes {
		if entry.session != nil {
			index = max(index, entry.session.subscription.GetMinimumIndex())
		}
	}
	return index
}
