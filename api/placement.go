package api

import "strings"

// Label returns "auto" or "manual".
func (p Placement) Label() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "PLACEMENT_"))
}

// ParsePlacement is the inverse of Placement.Label.
func ParsePlacement(label string) (Placement, error) {
	for value := range Placement_name {
		if Placement(value).Label() == label {
			return Placement(value), nil
		}
	}
	return 0, Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %.140q: expected auto or manual", label)
}

// Validate refuses a value that this release does not define.
func (p Placement) Validate() error {
	if Placement_name[int32(p)] == "" {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %d: expected PLACEMENT_AUTO or PLACEMENT_MANUAL", p)
	}
	return nil
}
