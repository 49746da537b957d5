package manifest

// UpTo returns the chain as it was when the given manifest was the newest.
func (c *Chain) UpTo(number uint64) (*Chain, error) {
	if _, err := c.At(number); err != nil {
		return nil, err
	}
	return &Chain{c.manifests[:number:number]}, nil
}
