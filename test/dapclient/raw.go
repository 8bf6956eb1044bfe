package dapclient

import "io"

// WriteRaw writes text to the adapter as it is, between two requests.
func (c *Client) WriteRaw(text string) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_, err := io.WriteString(c.input, text)
	return err
}
