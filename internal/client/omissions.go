package client

// DescribeOmissions returns lines that name what the upload leaves out of the workspace, or "".
func (b *PreparedBuild) DescribeOmissions() string { return b.fileSet.DescribeOmissions() }
