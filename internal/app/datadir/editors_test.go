package datadir

import "testing"

func TestARecordThatAnEditorSavedWithAByteOrderMarkIsRead(t *testing.T) {
	d := open(t)
	write(t, d, SecretsFile, "\uFEFF"+`{"version":1,"record":{"token":"anothertoken","stream_key":"anotherstreamkey"}}`+"\r\n")
	var read OriginSecrets
	if err := d.Load(SecretsFile, &read); err != nil || read.StreamKey != "anotherstreamkey" {
		t.Errorf("it gives %+v, %v", read, err)
	}
}
