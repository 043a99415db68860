# Halving the build
