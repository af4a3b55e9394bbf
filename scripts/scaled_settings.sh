# shellcheck shell=bash disable=SC2034
# Sourced by the measurement scripts. With these flags of `cowstore dev up`, garbage is reclaimed within 30 seconds.
scaled_settings=(--set epoch_interval=500ms --set lease_ttl=5s --set retention=2s --set grace_period=2s --set cycle_interval=2s)
