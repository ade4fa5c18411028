package tree

// SetSourceCutOff tells the count of both pictures whether a silence of the source is a blackout, and not a pause of the show.
func (o *Origin) SetSourceCutOff(cutOff bool) {
	o.census.SourceCutOff = cutOff
	if o.counterpartCensus != nil {
		o.counterpartCensus.SourceCutOff = cutOff
	}
}
