package blockserver

// GetFreeBytes returns what puts may still use of a store.
func (s *Server) GetFreeBytes(storeID uint64) (int64, error) {
	found, err := s.findStore(storeID)
	if err != nil {
		return 0, err
	}
	return found.Usage().FreeBytes, nil
}
