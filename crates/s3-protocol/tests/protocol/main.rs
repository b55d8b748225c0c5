mod bodies;
mod policies;
mod routing;
mod signatures;
mod support;
mod xml;
