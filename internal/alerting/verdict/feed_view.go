package verdict

// feedView is the feed after an update, which a follower reads without Store.mutex. An update has to wait for each reader
// that was blocked by the previous one, and on a busy host such a reader can wait milliseconds for a core.
type feedView struct {
	feed
	// signal is closed at the next alert, or once isClosed is set.
	signal   chan struct{}
	isClosed bool
}

// publishFeed requires mutex, and that the store is not closed.
func (s *Store) publishFeed() {
	previous := s.view.Load()
	next := &feedView{feed: s.state.Feed, signal: previous.signal}
	if next.LastSeq != previous.LastSeq {
		next.signal = make(chan struct{})
		defer close(previous.signal)
	}
	s.view.Store(next)
}

// closeFeed requires mutex, and ends the watches.
func (s *Store) closeFeed() {
	closed := *s.view.Load()
	closed.isClosed = true
	s.view.Store(&closed)
	close(closed.signal)
}

// WatchAlerts returns the newest seq, and a channel that is closed at the next alert or at Close.
func (s *Store) WatchAlerts() (uint64, <-chan struct{}) {
	view := s.view.Load()
	return view.LastSeq, view.signal
}
