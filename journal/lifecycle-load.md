# Measuring the whole job

Five seconds of plaintext PUTs overstated what a photo service gets fivefold, so `scripts/lifecycle.py`
runs cycles: a PUT, a delayed read-back and a DELETE.

- **A task per cycle, with pooled connections.** The generator used to bind a cycle to a connection. A
  read-back delay of up to 900 ms would then have needed a connection for each waiting cycle.
- **`per_second` counts completions.** It counted successes by their scheduled second, so it showed the
  offered rate while requests finished seconds late. Latencies still belong to the scheduled second.
- **An overload needs many connections.** With 2,000 for 6,000 cycles/s, the generator itself failed 40%
  of the PUTs and the cluster refused none. The script now opens one for each offered cycle per second,
  up to 9,000, and read-backs never fail for waiting.
- **Live bytes count from the acknowledgement.** Counting from the read-back overstated disk use by up to 7%.
- **`hyper` stays as the client.** With a 64 KiB buffer under TLS, the generator took 1.0 core at 1,500
  photo cycles/s and 1.4 cores at 3,100, on a busy virtual machine.

780b24a, on 8 cores at 1,500 cycles/s with 10,000 live photos for 10 s, took 4.0 ms per cycle: 1.4 in
gateways, 1.7 in storage nodes and 1.0 in index nodes.
