package security

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// SessionFile is the path of the file in which the commands keep their sessions.
type SessionFile string

// storedSession is sent only by a command that names one of its Servers.
type storedSession struct {
	Servers []string `json:"servers"`
	api.Session
}

// readSessions returns all sessions, and the index of that for servers or -1. A file that cannot be read has none.
func (f SessionFile) readSessions(servers []string) (sessions []storedSession, index int, err error) {
	if content, readErr := os.ReadFile(string(f)); readErr == nil && json.Unmarshal(content, &sessions) != nil {
		return nil, -1, fmt.Errorf("%s is damaged: delete it, and run 'plimsoll login' again", f)
	}
	return sessions, slices.IndexFunc(sessions, func(stored storedSession) bool {
		return slices.ContainsFunc(stored.Servers, func(server string) bool { return slices.Contains(servers, server) })
	}), nil
}

// FindSession returns the session for servers, which is empty if there is none.
func (f SessionFile) FindSession(servers []string) (api.Session, error) {
	sessions, index, err := f.readSessions(servers)
	if index < 0 {
		return api.Session{}, err
	}
	return sessions[index].Session, nil
}

// UpdateSession replaces the session for servers with the result of update. An empty session is an absent one.
// Concurrent calls take turns, because a provider can accept each refresh token only once.
func (f SessionFile) UpdateSession(servers []string, update func(api.Session) (api.Session, error)) (api.Session, error) {
	if err := os.MkdirAll(filepath.Dir(string(f)), 0o700); err != nil {
		return api.Session{}, err
	}
	unlock, err := lockFile(string(f))
	if err != nil {
		return api.Session{}, err
	}
	defer unlock()
	sessions, index, err := f.readSessions(servers)
	if err != nil {
		return api.Session{}, err
	}
	stored := storedSession{Servers: servers}
	if index >= 0 {
		stored = sessions[index]
		sessions = slices.Delete(sessions, index, index+1)
	}
	if stored.Session, err = update(stored.Session); err != nil {
		return api.Session{}, err
	}
	if stored.Token != "" {
		sessions = append([]storedSession{stored}, sessions...)
	}
	content, err := json.Marshal(sessions)
	if err != nil {
		return api.Session{}, err
	}
	return stored.Session, replaceFile(string(f), content, 0o600)
}
