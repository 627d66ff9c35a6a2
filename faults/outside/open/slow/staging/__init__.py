"""Starts clusters, builds small applications and drives clients, for the scripts of open bugs."""
