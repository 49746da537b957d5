# Thin and lossy links, checked once more

## Messages
