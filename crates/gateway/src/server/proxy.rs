//! Finds the real client behind a load balancer.
//!
//! Invariant: only a trusted proxy's claims are believed, and a hop that cannot be parsed never
//! resolves to a proxy's address.

use std::io;
use std::net::IpAddr;

use groupstore_s3_protocol::policy::UNKNOWN_ADDRESS;
use http::{HeaderMap, HeaderName};
use ipnet::IpNet;
use ppp::{v1, v2};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::record::Origin;

const FORWARDED_FOR_HEADER: HeaderName = HeaderName::from_static("x-forwarded-for");
const FORWARDED_PROTOCOL_HEADER: HeaderName = HeaderName::from_static("x-forwarded-proto");
const MAX_V1_HEADER_LENGTH: usize = 107;
/// The fixed part of a version 2 header, which ends with the length of the rest.
const V2_PREFIX_LENGTH: usize = 16;
const MAX_V2_HEADER_LENGTH: usize = 4 << 10;

#[derive(Default)]
pub struct ProxySettings {
    pub trusted_networks: Vec<IpNet>,
    /// Whether each connection from a trusted network starts with a PROXY protocol header.
    pub uses_proxy_protocol: bool,
}

impl ProxySettings {
    fn is_trusted(&self, address: IpAddr) -> bool {
        self.trusted_networks.iter().any(|network| network.contains(&address))
    }

    pub(super) fn expects_proxy_header(&self, peer_address: IpAddr) -> bool {
        self.uses_proxy_protocol && self.is_trusted(peer_address)
    }

    /// Returns the origin of a request that arrived from `peer`. Each proxy appends its own peer to
    /// `X-Forwarded-For`, so the client is the last address that is not a trusted proxy's.
    pub(super) fn find_origin(&self, peer: Origin, headers: &HeaderMap) -> Origin {
        if !self.is_trusted(peer.address) {
            return peer;
        }
        let list_from_last = |name| {
            let values = headers.get_all(name).iter().rev();
            // A proxy appends to the client's own value, which may hold any bytes.
            let items = values.flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
            items.map(<[u8]>::trim_ascii)
        };
        let mut address = peer.address;
        for forwarded in list_from_last(FORWARDED_FOR_HEADER).map(parse_address) {
            address = forwarded.unwrap_or(UNKNOWN_ADDRESS);
            if forwarded.is_none() || !self.is_trusted(address) {
                break;
            }
        }
        let protocol = list_from_last(FORWARDED_PROTOCOL_HEADER).next();
        let is_https = protocol.map_or(peer.is_https, |name| name.eq_ignore_ascii_case(b"https"));
        Origin { address, is_https }
    }
}

/// Some proxies append the port.
fn parse_address(bytes: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(bytes).ok()?;
    let address =
        text.parse().or_else(|_| text.parse().map(|socket: std::net::SocketAddr| socket.ip()));
    address.ok().as_ref().map(IpAddr::to_canonical)
}

fn create_header_error(error: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid PROXY protocol header: {error}"))
}

/// Reads a PROXY protocol header of either version, and no byte after it. Returns the client's
/// address, or `None` for the proxy's own connection, such as a health check.
pub(super) async fn read_proxy_header(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let mut header = vec![0; v2::PROTOCOL_PREFIX.len()];
    stream.read_exact(&mut header).await?;
    let address = if header == v2::PROTOCOL_PREFIX {
        read_v2_header(stream, header).await?
    } else {
        read_v1_header(stream, header).await?
    };
    Ok(address.as_ref().map(IpAddr::to_canonical))
}

async fn extend_header(
    stream: &mut TcpStream,
    header: &mut Vec<u8>,
    length: usize,
) -> io::Result<()> {
    let start = header.len();
    header.resize(start + length, 0);
    stream.read_exact(&mut header[start..]).await.map(drop)
}

async fn read_v1_header(stream: &mut TcpStream, mut header: Vec<u8>) -> io::Result<Option<IpAddr>> {
    while header.starts_with(b"PROXY ")
        && !header.ends_with(b"\n")
        && header.len() < MAX_V1_HEADER_LENGTH
    {
        let preview = &mut [0; MAX_V1_HEADER_LENGTH][header.len()..];
        let preview_length = stream.peek(preview).await?;
        let line_end = preview[..preview_length].iter().position(|byte| *byte == b'\n');
        // At the end of the stream, reading one byte fails.
        let length = line_end.map_or(preview_length.max(1), |index| index + 1);
        extend_header(stream, &mut header, length).await?;
    }
    Ok(match v1::Header::try_from(&header[..]).map_err(create_header_error)?.addresses {
        v1::Addresses::Tcp4(addresses) => Some(addresses.source_address.into()),
        v1::Addresses::Tcp6(addresses) => Some(addresses.source_address.into()),
        v1::Addresses::Unknown => None,
    })
}

async fn read_v2_header(stream: &mut TcpStream, mut header: Vec<u8>) -> io::Result<Option<IpAddr>> {
    extend_header(stream, &mut header, V2_PREFIX_LENGTH - v2::PROTOCOL_PREFIX.len()).await?;
    let length = u16::from_be_bytes([header[V2_PREFIX_LENGTH - 2], header[V2_PREFIX_LENGTH - 1]]);
    if usize::from(length) > MAX_V2_HEADER_LENGTH {
        return Err(create_header_error(format_args!("length={length} is too large")));
    }
    extend_header(stream, &mut header, length.into()).await?;
    let header = v2::Header::try_from(&header[..]).map_err(create_header_error)?;
    Ok(match (header.command, header.addresses) {
        (v2::Command::Proxy, v2::Addresses::IPv4(addresses)) => {
            Some(addresses.source_address.into())
        }
        (v2::Command::Proxy, v2::Addresses::IPv6(addresses)) => {
            Some(addresses.source_address.into())
        }
        _ => None,
    })
}

#[cfg(test)]
#[test]
fn client_is_the_last_forwarded_address_that_is_not_trusted() {
    let trusted_networks = vec!["10.0.0.0/8".parse().unwrap()];
    let settings = ProxySettings { trusted_networks, uses_proxy_protocol: false };
    for (peer, forwarded_for, expected) in [
        ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
        ("10.0.0.1", &[], "10.0.0.1"),
        ("10.0.0.1", &["192.0.2.3, 192.0.2.2", "10.0.0.2"], "192.0.2.2"),
        ("10.0.0.1", &["192.0.2.3, unknown, 10.0.0.2"], "0.0.0.0"),
        ("10.0.0.1", &["é, 192.0.2.2"], "192.0.2.2"),
        ("10.0.0.1", &["10.0.0.2", "é"], "0.0.0.0"),
        ("10.0.0.1", &[""], "0.0.0.0"),
        ("10.0.0.1", &["[2001:db8::1]:443"], "2001:db8::1"),
    ] {
        let mut headers = HeaderMap::new();
        headers.insert(FORWARDED_PROTOCOL_HEADER, "https".parse().unwrap());
        for value in forwarded_for {
            headers.append(FORWARDED_FOR_HEADER, value.as_bytes().try_into().unwrap());
        }
        let peer_origin = Origin { address: peer.parse().unwrap(), is_https: false };
        let expected = Origin { address: expected.parse().unwrap(), is_https: peer == "10.0.0.1" };
        assert_eq!(settings.find_origin(peer_origin, &headers), expected, "{forwarded_for:?}");
    }
}
