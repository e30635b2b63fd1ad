package api

import "strings"

// Label returns "auto" or "manual".
func (p Placement) Label() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "PLACEMENT_"))
}

// MarshalText returns Label, as the JSON of the CLI and of HTTP has it.
func (p Placement) MarshalText() ([]byte, error) { return []byte(p.Label()), nil }

// UnmarshalText is the inverse of MarshalText.
func (p *Placement) UnmarshalText(label []byte) error {
	for value := range Placement_name {
		if Placement(value).Label() == string(label) {
			*p = Placement(value)
			return nil
		}
	}
	return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %.140q: expected auto or manual", label)
}

// Validate refuses a value that this release does not define.
func (p Placement) Validate() error {
	if Placement_name[int32(p)] == "" {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %d: expected PLACEMENT_AUTO or PLACEMENT_MANUAL", p)
	}
	return nil
}
