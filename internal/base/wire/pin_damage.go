package wire

// PinDamagedMessage is the message of the failure of a snapshot's page that has an unreadable item.
const PinDamagedMessage = "the pinned replica is damaged"
