package placement

import (
	"net/netip"

	"umbra/internal/base/codec"
)

// A Keeper is encoded as the list of its fields, which is what saved rosters have. One with an OtherAddr is a pair of that list and the address.
// One that is Proven or Filtered has a third part, which is true or false.
type (
	keeperFields Keeper
	keeperPair   struct {
		_         struct{} `cbor:",toarray"`
		Fields    *keeperFields
		OtherAddr netip.AddrPort
	}
	keeperTriple struct {
		_         struct{} `cbor:",toarray"`
		Fields    *keeperFields
		OtherAddr netip.AddrPort
		Proven    bool
	}
)

// MarshalCBOR encodes the keeper.
func (k *Keeper) MarshalCBOR() ([]byte, error) {
	if k.Proven || k.Filtered {
		return codec.Encode(keeperTriple{Fields: (*keeperFields)(k), OtherAddr: k.OtherAddr, Proven: k.Proven}), nil
	}
	if k.OtherAddr.IsValid() {
		return codec.Encode(keeperPair{Fields: (*keeperFields)(k), OtherAddr: k.OtherAddr}), nil
	}
	return codec.Encode((*keeperFields)(k)), nil
}

// UnmarshalCBOR reads each form.
func (k *Keeper) UnmarshalCBOR(data []byte) error {
	*k = Keeper{}
	if codec.Decode(data, (*keeperFields)(k)) == nil {
		return nil
	}
	triple := keeperTriple{Fields: (*keeperFields)(k)}
	if codec.Decode(data, &triple) == nil {
		k.OtherAddr, k.Proven, k.Filtered = triple.OtherAddr, triple.Proven, !triple.Proven
		return nil
	}
	pair := keeperPair{Fields: (*keeperFields)(k)}
	err := codec.Decode(data, &pair)
	k.OtherAddr = pair.OtherAddr
	return err
}
