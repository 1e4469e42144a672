package replica

// ReadUncommitted passes done up to maxBytes of the local entries above the commit index. After a restart they include
// entries that were committed before it. The others may be replaced, so they are good for an upper bound only.
func (s *Set) ReadUncommitted(group int, maxBytes int64, done func([]Entry, error)) {
	first, last := s.groups[group].commitIndex+1, s.log.GetLastIndex(group)
	if first > last {
		s.environment.Loop.Post(func() { done(nil, nil) })
		return
	}
	s.log.Read(group, first, last, maxBytes, done)
}
