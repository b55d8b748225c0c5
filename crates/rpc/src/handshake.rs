//! The opening exchange of a connection: protocol version, cluster ID and mutual authentication.

use std::io;
use std::time::Duration;

use groupstore_runtime::{Environment, Stream};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MAGIC: [u8; 4] = *b"GSRP";
const PROTOCOL_VERSION: u32 = 1;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

/// What every process of one cluster shares. Not `Debug`, which keeps it out of logs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSecret {
    #[serde(with = "hex")]
    pub cluster_id: [u8; 16],
    #[serde(with = "hex")]
    key: [u8; 32],
}

#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Server,
}

impl ClusterSecret {
    pub fn generate(environment: &Environment) -> Self {
        Self { cluster_id: environment.generate_bytes(), key: environment.generate_bytes() }
    }

    /// The private key of the cluster's certificate authority.
    pub fn derive_authority_seed(&self) -> [u8; 32] {
        self.start_hmac(b"certificate authority").finalize().into_bytes().into()
    }

    /// No `purpose` may be a prefix of another, so that no proof reveals a derived key.
    fn start_hmac(&self, purpose: &[u8]) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.key).expect("HMAC accepts any key length").chain_update(purpose)
    }

    fn compute_proof(&self, prover: Side, prover_nonce: &[u8], challenge: &[u8]) -> Hmac<Sha256> {
        self.start_hmac(b"proof")
            .chain_update([prover as u8])
            .chain_update(prover_nonce)
            .chain_update(challenge)
    }
}

async fn read_array<const N: usize>(stream: &mut dyn Stream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

pub async fn perform_handshake(
    stream: &mut dyn Stream,
    side: Side,
    secret: &ClusterSecret,
    environment: &Environment,
) -> io::Result<()> {
    let refuse = |message: String| Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    let nonce: [u8; 16] = environment.generate_bytes();
    let hello = [&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &secret.cluster_id, &nonce].concat();
    stream.write_all(&hello).await?;
    stream.flush().await?;

    if read_array(stream).await? != MAGIC {
        return refuse("the peer does not speak the groupstore RPC protocol".into());
    }
    let version = u32::from_le_bytes(read_array(stream).await?);
    if version != PROTOCOL_VERSION {
        return refuse(format!(
            "the peer has protocol_version={version}; this build supports {PROTOCOL_VERSION}"
        ));
    }
    let cluster_id: [u8; 16] = read_array(stream).await?;
    let peer_nonce: [u8; 16] = read_array(stream).await?;
    if cluster_id != secret.cluster_id {
        return refuse(format!(
            "the peer has cluster_id={}; expected {}",
            hex::encode(cluster_id),
            hex::encode(secret.cluster_id)
        ));
    }

    let proof = secret.compute_proof(side, &nonce, &peer_nonce).finalize().into_bytes();
    stream.write_all(&proof).await?;
    stream.flush().await?;
    let peer_proof: [u8; 32] = read_array(stream).await?;
    let peer_side = match side {
        Side::Client => Side::Server,
        Side::Server => Side::Client,
    };
    match secret.compute_proof(peer_side, &peer_nonce, &nonce).verify_slice(&peer_proof) {
        Ok(()) => Ok(()),
        Err(_) => refuse("the peer has a different cluster secret".into()),
    }
}
