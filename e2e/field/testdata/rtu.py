"""A pymodbus server with 16 cells in each table, at the IP and port on the command line."""

import sys

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server import StartTcpServer

tables = {name: ModbusSequentialDataBlock(0, [0] * 16) for name in ("di", "co", "hr", "ir")}
context = ModbusServerContext(slaves=ModbusSlaveContext(zero_mode=True, **tables), single=True)
StartTcpServer(context=context, address=(sys.argv[1], int(sys.argv[2])), allow_reuse_address=True)
