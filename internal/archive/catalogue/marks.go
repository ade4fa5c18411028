package catalogue

import "time"

// Mark is a Moment with the Seq of the record that set it, or that removed it if its time is zero.
type Mark struct {
	Moment
	Seq uint64
}

// Key is the same for all the names that stand for one moment.
func (m Moment) Key() string { return momentKey(m.Name) }

// Marks returns the record that stands for each moment, in no order.
func (c *Catalogue) Marks() (marks []Mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.records.moments {
		m := Mark{Moment{Name: momentName(f)}, f.Seq}
		if f.Time != 0 {
			m.Time = time.Unix(0, f.Time)
		}
		marks = append(marks, m)
	}
	return marks
}
