package replays

// Status is a keeper's part in the replay.
type Status struct {
	Load
	// Bytes is what its folder of seconds takes of the pledge.
	Bytes int64 `json:"bytes"`
	Held  *Held `json:"held,omitempty"`
}

// Held counts the show's chunks, and those that a server holds in each picture.
type Held struct {
	Show  int `json:"show"`
	Full  int `json:"full"`
	Small int `json:"small"`
}
