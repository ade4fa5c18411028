package socket

import "testing"

func TestAServiceGetsOnlyItsOwnDatagrams(t *testing.T) {
	s, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	got := make(chan string, 3)
	s.Divert(Fleet, func(d Datagram) { got <- "fleet " + string(d.Data[1:]) })
	go s.Serve(func(batch []Datagram) { got <- "rest " + string(batch[0].Data[1:]) })
	for first, want := range map[Service]string{Fleet: "fleet x", Recap: "rest x", 1: "rest x", 0x80: "rest x", 0xbf: "rest x"} {
		s.Write(Path{Remote: s.Addr()}, []byte{byte(first), 'x'})
		if have := <-got; have != want {
			t.Errorf("a datagram that begins with %#x gave %q, want %q", first, have, want)
		}
	}
}
