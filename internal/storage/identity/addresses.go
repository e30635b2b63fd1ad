package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"
)

// AddressesFileName holds a copy of the peers' addresses that outlives the main store.
const AddressesFileName = "addresses.json"

type storedAddresses struct {
	ByStoreID map[uint64]string `json:"addresses"`
	Checksum  string            `json:"checksum"`
}

// computeAddressesChecksum includes the cluster ID, so that the file of another cluster is invalid.
func (d *Directory) computeAddressesChecksum(addresses map[uint64]string) string {
	data, _ := json.Marshal(addresses) // Numbers and strings cannot fail.
	return fmt.Sprintf("%016x", xxh3.HashSeed(data, d.GetRecord().ClusterID))
}

// SaveAddresses replaces AddressesFileName atomically. Calls must not overlap.
func (d *Directory) SaveAddresses(addresses map[uint64]string) error {
	data, _ := json.Marshal(storedAddresses{addresses, d.computeAddressesChecksum(addresses)}) // Numbers and strings cannot fail.
	return d.replaceFile(AddressesFileName, data)
}

// LoadAddresses returns the addresses of the last SaveAddresses, or nil if there was none.
func (d *Directory) LoadAddresses() (map[uint64]string, error) {
	var stored storedAddresses
	data, err := d.ReadFile(AddressesFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", AddressesFileName, err)
	}
	if actual := d.computeAddressesChecksum(stored.ByStoreID); actual != stored.Checksum {
		return nil, fmt.Errorf("%s has checksum %s, expected %q", AddressesFileName, actual, stored.Checksum)
	}
	return stored.ByStoreID, nil
}
