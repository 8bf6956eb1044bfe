package dapclient

import "errors"

// WriteRaw writes text to the adapter as it is, between two requests.
func (c *Client) WriteRaw(text string) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_, err := c.writer.WriteString(text)
	return errors.Join(err, c.writer.Flush())
}

// SuspendReading leaves the adapter's output unread until resume is called, which must precede Close.
func (c *Client) SuspendReading() (resume func()) {
	c.readMutex.Lock()
	return c.readMutex.Unlock
}
