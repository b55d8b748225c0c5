//! Prints the time that one thread needs to send and receive a MiB of fragments over loopback.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Instant;

use groupstore_runtime::{Network, TcpNetwork};
use groupstore_tls::{InternalNetwork, InternalTlsMode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MEBIBYTE_COUNT: u32 = 1024;
const HEAD_LENGTH: usize = 128;
const FRAME_LENGTH: usize = 64 << 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let (source, mut destination) = (vec![1; 1 << 20], vec![0; 1 << 20]);
    for mode in [InternalTlsMode::Off, InternalTlsMode::Always].repeat(3) {
        let network = InternalNetwork::new(Arc::new(TcpNetwork), mode, &[0; 32])?;
        let listener = network.listen("127.0.0.1:0").await?;
        let send = async {
            let mut stream = network.connect(&listener.get_local_address()?).await?;
            for _ in 0..MEBIBYTE_COUNT {
                let frames = source.chunks(FRAME_LENGTH).map(|frame| frame.split_at(HEAD_LENGTH));
                let mut slices = Vec::from_iter(frames.flat_map(<[_; 2]>::from).map(IoSlice::new));
                let mut remaining = &mut slices[..];
                while !remaining.is_empty() {
                    let length = stream.write_vectored(remaining).await?;
                    IoSlice::advance_slices(&mut remaining, length);
                }
            }
            stream.shutdown().await
        };
        let receive = async {
            let mut stream = listener.accept().await?;
            for _ in 0..MEBIBYTE_COUNT {
                stream.read_exact(&mut destination).await?;
            }
            Ok(())
        };
        let start = Instant::now();
        tokio::try_join!(send, receive)?;
        println!("{mode:?}: {:.0?} per MiB", start.elapsed() / MEBIBYTE_COUNT);
        assert_eq!(source, destination);
    }
    Ok(())
}
