package failover

import "time"

// HeldUp implements tree.Node.
func (b *Broadcaster) HeldUp(pause time.Duration) { b.role().HeldUp(pause) }
