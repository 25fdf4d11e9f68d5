# A write that waited in the accept queue applied after its deadline, if the kernel reported no socket age

## Problem

A node dates a new connection with `getsockopt(TCP_INFO)`. Some sandboxed kernels refuse that call. With it failing, a PutItem that waited in the accept queue
through a pause of 7 s was applied, although a write must not apply more than 5 s after it reached the machine.

## Cause

The fallback dated such a socket exactly one request timeout back. A request's date leaves out up to 100 ms in which the node may have waited for the client, so the write still had 100 ms to run.

## Fix

The fallback is twice the timeout. A write that is already in such a socket is refused, and its retry on the same connection applies. A unit test passes a socket for which the call fails.
