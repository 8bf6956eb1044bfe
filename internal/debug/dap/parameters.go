package dap

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// scalar is a string argument that may arrive as a number or boolean. Helix sends every text that looks
// like an integer as a number.
type scalar string

func (s *scalar) UnmarshalJSON(content []byte) error {
	switch content[0] {
	case '"', 'n':
		return json.Unmarshal(content, (*string)(s))
	case '{', '[':
		return fmt.Errorf("%.60s is not a string, number or boolean", content)
	}
	*s = scalar(content)
	return nil
}

// parameters is the argument params: an object of scalars, or a list of KEY=VALUE strings. Lua encodes an
// empty table as a list, and dape an empty plist as false.
type parameters map[string]string

func (p *parameters) UnmarshalJSON(content []byte) error {
	*p = parameters{}
	switch {
	case content[0] == '{':
		var values map[string]json.RawMessage
		if err := json.Unmarshal(content, &values); err != nil {
			return err
		}
		for key, encoded := range values {
			var value scalar
			if err := value.UnmarshalJSON(encoded); err != nil || encoded[0] == 'n' {
				return fmt.Errorf("the value of %.60q in params is %.60s, expected a string, number or boolean", key, encoded)
			}
			(*p)[key] = string(value)
		}
	case content[0] == '[':
		var assignments []scalar
		if err := json.Unmarshal(content, &assignments); err != nil {
			return fmt.Errorf("an element of params: %w", err)
		}
		// Helix leaves an empty string for a prompt that the user has skipped.
		for _, assignment := range slices.DeleteFunc(assignments, func(assignment scalar) bool { return assignment == "" }) {
			key, value, found := strings.Cut(string(assignment), "=")
			if !found || key == "" {
				return fmt.Errorf("an element of params is %.60q, expected KEY=VALUE", assignment)
			}
			(*p)[key] = value
		}
	case !bytes.Equal(content, []byte("null")) && !bytes.Equal(content, []byte("false")):
		return fmt.Errorf("params is %.60s, expected an object or a list of KEY=VALUE strings", content)
	}
	return nil
}
