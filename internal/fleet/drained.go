package fleet

// IsDrained reports that a drain has closed this cell, which then owns no cluster and gets none.
func (o *Ownership) IsDrained() bool { return o.cell != "" && o.current.Load().isClosed(o.cell) }
