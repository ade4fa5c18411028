package httpapi

// Backup describes a broadcast's two origins, as one of them sees it.
type Backup struct {
	Acting    bool `json:"acting"`    // this origin signs the stream; otherwise it stands by
	IsBackup  bool `json:"is_backup"` // it was started with --backup
	Takeovers int  `json:"takeovers"` // by this process

	Other           string  `json:"other"` // the other origin's address; empty until it has answered
	OtherUploadMbps float64 `json:"other_upload_mbps"`
	SilentS         float64 `json:"silent_s"` // since it was last heard

	// Ready says that the six checks which follow all pass.
	Ready        bool `json:"ready"`
	Present      bool `json:"present"`       // the other origin answers
	HasSource    bool `json:"has_source"`    // the one that stands by gets a stream
	SameSource   bool `json:"same_source"`   // and it is the one that is on air
	InLink       bool `json:"in_link"`       // the links of both name both
	CarriesRate  bool `json:"carries_rate"`  // the upload of the one that stands by can feed a viewer
	KnowsArchive bool `json:"knows_archive"` // that one has read the other's catalogue, so it can admit stations

	Link string `json:"link"` // one that names both
}
