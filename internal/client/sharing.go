package client

import (
	"fmt"
	"os"
	"strings"
	"unicode"
)

// ShareVariable is the environment variable that lists the users and groups with whom each new build is shared.
const ShareVariable = "ALLSTOP_SHARE"

// ListDefaultShares returns the names in ShareVariable, which commas or spaces separate.
func ListDefaultShares() []string {
	return strings.FieldsFunc(os.Getenv(ShareVariable), func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
}

// AnnounceUnknownNames tells the user that a build is shared with names that may be misspelled.
func (c *Client) AnnounceUnknownNames(names []string) {
	if len(names) > 0 {
		c.router.announceWait(fmt.Sprintf("The pool has never seen %s. The build is shared with whoever gets such credentials; a group is written @GROUP.", strings.Join(names, ", ")))
	}
}
