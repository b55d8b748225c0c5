//! The opening exchange of a connection: protocol version, cluster ID and mutual authentication.

use std::io;
use std::time::Duration;

use groupstore_runtime::{Environment, Stream};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MAGIC: [u8; 4] = *b"GSRP";
const PROTOCOL_VERSION: u32 = 4;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

/// What every process of one cluster shares. Not `Debug`, which keeps it out of logs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSecret {
    #[serde(with = "hex")]
    pub cluster_id: [u8; 16],
    #[serde(with = "hex")]
    key: [u8; 32],
    /// How many restores were prepared. Unlike the index, this count survives a restore.
    #[serde(default)]
    pub restore_count: u32,
    /// Whether the restore that `restore_count` includes last has yet to run.
    #[serde(default)]
    pub is_restore_pending: bool,
    /// The archive keys of the earlier values of `key`. The archive that a restore reads may predate a rotation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    old_archive_keys: Vec<ArchiveKey>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ArchiveKey(#[serde(with = "hex")] [u8; 32]);

#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Server,
}

impl ClusterSecret {
    pub fn generate(environment: &Environment) -> Self {
        let cluster_id = environment.generate_bytes();
        let key = environment.generate_bytes();
        Self {
            cluster_id,
            key,
            restore_count: 0,
            is_restore_pending: false,
            old_archive_keys: Vec::new(),
        }
    }

    /// Keeps the cluster ID, so that the existing data directories remain valid.
    pub fn rotate_key(&mut self, environment: &Environment) {
        self.old_archive_keys.push(ArchiveKey(self.derive_archive_key()));
        self.key = environment.generate_bytes();
    }

    /// The new key excludes every process that still has the lost cluster's state.
    pub fn prepare_restore(&mut self, environment: &Environment) {
        self.rotate_key(environment);
        self.restore_count += 1;
        self.is_restore_pending = true;
    }

    /// Encrypts the new files of the index archive.
    pub fn derive_archive_key(&self) -> [u8; 32] {
        self.start_hmac(b"index archive").finalize().into_bytes().into()
    }

    /// Every key under which the index archive may have files, newest first.
    pub fn list_archive_keys(&self) -> impl Iterator<Item = [u8; 32]> {
        let old_keys = self.old_archive_keys.iter().rev().map(|key| key.0);
        std::iter::once(self.derive_archive_key()).chain(old_keys)
    }

    /// The private key of the cluster's certificate authority.
    pub fn derive_authority_seed(&self) -> [u8; 32] {
        self.start_hmac(b"certificate authority").finalize().into_bytes().into()
    }

    /// The secret from which every gateway derives the same TLS session ticket keys.
    pub fn derive_ticket_seed(&self) -> [u8; 32] {
        self.start_hmac(b"session tickets").finalize().into_bytes().into()
    }

    /// Identifies the erasure of `scope` without revealing it to someone who only has the index.
    pub fn derive_erasure_id(&self, scope: &[u8]) -> [u8; 32] {
        self.start_hmac(b"erasure").chain_update(scope).finalize().into_bytes().into()
    }

    /// Like [`Self::derive_erasure_id`], but the same after every rotation, which keeps the first
    /// archive key.
    pub fn derive_stable_erasure_id(&self, scope: &[u8]) -> [u8; 32] {
        let key = self.list_archive_keys().last().expect("the current key is always listed");
        let hmac = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC accepts any key length");
        hmac.chain_update(b"erasure").chain_update(scope).finalize().into_bytes().into()
    }

    /// Grants read access to the status page, and nothing else.
    pub fn derive_status_password(&self) -> String {
        hex::encode(&self.start_hmac(b"status page").finalize().into_bytes()[..16])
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

async fn send_bytes(stream: &mut dyn Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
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
    send_bytes(stream, &hello).await?;

    if read_array(stream).await? != MAGIC {
        return refuse("the peer does not speak the groupstore RPC protocol".into());
    }
    let version = u32::from_le_bytes(read_array(stream).await?);
    if version != PROTOCOL_VERSION {
        return refuse(format!(
            "the peer has protocol_version={version}; this build supports {PROTOCOL_VERSION}; \
             run the same release on every node"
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
    // The two ends take turns, so that neither has read a byte beyond the handshake when it ends.
    let (peer_side, peer_proof): (_, [u8; 32]) = match side {
        Side::Client => {
            send_bytes(stream, &proof).await?;
            (Side::Server, read_array(stream).await?)
        }
        Side::Server => {
            let peer_proof = read_array(stream).await?;
            send_bytes(stream, &proof).await?;
            (Side::Client, peer_proof)
        }
    };
    match secret.compute_proof(peer_side, &peer_nonce, &nonce).verify_slice(&peer_proof) {
        Ok(()) => Ok(()),
        Err(_) => refuse("the peer has a different cluster secret".into()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{copy, duplex, split};

    use super::*;

    async fn get_refusal(mut stream: impl Stream, secret: &ClusterSecret) -> String {
        let environment = Environment::new_production();
        let result = perform_handshake(&mut stream, Side::Server, secret, &environment).await;
        let error = result.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
        error.to_string()
    }

    fn generate_secret() -> ClusterSecret {
        ClusterSecret::generate(&Environment::new_production())
    }

    #[tokio::test]
    async fn unknown_protocol_or_version_is_refused() {
        for (hello, expected) in [
            (b"GSRP\x63\0\0\0", "protocol_version=99; this build supports"),
            (b"GET / HT", "does not speak the groupstore RPC protocol"),
        ] {
            let (mut client, server) = duplex(1024);
            client.write_all(hello).await.unwrap();
            assert!(get_refusal(server, &generate_secret()).await.contains(expected));
        }
    }

    #[tokio::test]
    async fn another_cluster_or_key_is_refused() {
        let secret = generate_secret();
        let environment = Environment::new_production();
        let mut rotated = secret.clone();
        rotated.rotate_key(&environment);
        for (other, expected) in
            [(generate_secret(), "cluster_id="), (rotated, "different cluster secret")]
        {
            let (mut client, server) = duplex(1024);
            let connect = perform_handshake(&mut client, Side::Client, &other, &environment);
            let (result, refusal) = tokio::join!(connect, get_refusal(server, &secret));
            assert!(result.is_err() && refusal.contains(expected), "{refusal}");
        }
    }

    #[test]
    fn stable_erasure_id_needs_the_secret_and_outlasts_its_rotations() {
        let environment = Environment::new_production();
        let mut secret = generate_secret();
        let id = secret.derive_stable_erasure_id(b"scope");
        secret.rotate_key(&environment);
        secret.prepare_restore(&environment);
        assert_eq!(secret.derive_stable_erasure_id(b"scope"), id);
        let other = ClusterSecret { cluster_id: secret.cluster_id, ..generate_secret() };
        assert_ne!(other.derive_stable_erasure_id(b"scope"), id);
    }

    #[tokio::test]
    async fn peer_that_echoes_the_proof_is_refused() {
        let (mut client, server) = duplex(1024);
        let (mut reader, mut writer) = split(server);
        tokio::spawn(async move { copy(&mut reader, &mut writer).await });
        let secret = generate_secret();
        let environment = Environment::new_production();
        let result = perform_handshake(&mut client, Side::Client, &secret, &environment).await;
        assert!(result.unwrap_err().to_string().contains("different cluster secret"));
    }
}
