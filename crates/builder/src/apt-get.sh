#!/bin/sh
# Runs apt-get with these arguments, and waits for up to ten minutes while another program has one of its locks.
# Its own DPkg::Lock::Timeout covers neither the lock on the lists nor that on the downloads.
tries=600
until errors=$(LC_ALL=C DEBIAN_FRONTEND=noninteractive apt-get "$@" 2>&1 >&3); do
    tries=$((tries - 1))
    case $tries:$errors in
        [!0]*:*"Could not get lock"*) sleep 1 ;;
        *) printf '%s\n' "$errors" >&2 && exit 1 ;;
    esac
done 3>&1
