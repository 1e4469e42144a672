//go:build !linux

package host

type emptyThreadList struct{}

func openThreadList() threadList { return emptyThreadList{} }

func (emptyThreadList) countThreads() int                     { return 0 }
func (emptyThreadList) readUsage() coreUsage                  { return coreUsage{} }
func (emptyThreadList) listCores() []int                      { return nil }
func (emptyThreadList) listRunnableThreads() []runnableThread { return nil }
func (emptyThreadList) moveThread(_, _ int)                   {}
func (emptyThreadList) close()                                {}

func getThreadID() int { return 0 }
