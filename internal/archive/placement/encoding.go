package placement

import (
	"net/netip"

	"umbra/internal/base/codec"
)

// A Keeper is encoded as the list of its fields, which is what saved rosters have. One with an OtherAddr is a pair of that list and the address.
type (
	keeperFields Keeper
	keeperPair   struct {
		_         struct{} `cbor:",toarray"`
		Fields    *keeperFields
		OtherAddr netip.AddrPort
	}
)

// MarshalCBOR encodes the keeper.
func (k *Keeper) MarshalCBOR() ([]byte, error) {
	if k.OtherAddr.IsValid() {
		return codec.Encode(keeperPair{Fields: (*keeperFields)(k), OtherAddr: k.OtherAddr}), nil
	}
	return codec.Encode((*keeperFields)(k)), nil
}

// UnmarshalCBOR reads either form.
func (k *Keeper) UnmarshalCBOR(data []byte) error {
	*k = Keeper{}
	if codec.Decode(data, (*keeperFields)(k)) == nil {
		return nil
	}
	pair := keeperPair{Fields: (*keeperFields)(k)}
	err := codec.Decode(data, &pair)
	k.OtherAddr = pair.OtherAddr
	return err
}
