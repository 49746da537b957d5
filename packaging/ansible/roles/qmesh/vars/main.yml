---
qmesh_run: [runuser, -u, "{{ qmesh_user }}", --, env, "QMESH_DIR={{ qmesh_dir }}", "{{ qmesh_command }}"]
# A relative path is taken from where Ansible was started, and not from the playbook.
qmesh_here: "{{ '.' | realpath }}"
qmesh_office_path: "{{ [qmesh_here, qmesh_office] | path_join }}"
qmesh_signed: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/manifests/*.manifest') | sort }}"
qmesh_build_path: "{{ [qmesh_here, qmesh_package or qmesh_binary] | path_join }}"
# The program that the host is started with.
qmesh_launcher: "{{ '/usr/lib/qmesh/start/qmesh' if qmesh_package else qmesh_command }}"
qmesh_started_gateway: /usr/lib/qmesh/start/qmesh-gateway
qmesh_package_copy: /var/cache/qmesh.deb
qmesh_adopt_package: ln -f /usr/bin/qmesh /usr/bin/qmesh-gateway /usr/lib/qmesh/start/ && systemctl try-restart qmesh 'qmesh-gateway@*'
qmesh_start_binary: "{{ qmesh_start_prefix + ['start-stop-daemon', '--start', '--background', '--chuid', qmesh_user] + qmesh_files + qmesh_program }}"
qmesh_files: [--make-pidfile, --pidfile, "{{ qmesh_pid_file }}", --output, "{{ qmesh_dir }}/qmesh.log"]
qmesh_program: [--startas, "{{ qmesh_command }}", --, run, --dir, "{{ qmesh_dir }}", --releases, "{{ qmesh_releases }}"]
qmesh_stop_binary: [start-stop-daemon, --stop, --oknodo, --retry, "30", --user, "{{ qmesh_user }}", --pidfile, "{{ qmesh_pid_file }}"]
qmesh_pid_file: "{{ qmesh_dir }}/qmesh.pid"
# The office has an empty file for each host that an upgrade has stopped, until that can vote again.
qmesh_not_back_file: "{{ qmesh_office_path }}/{{ inventory_hostname }}.upgrading"
qmesh_not_back: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/*.upgrading') | map('basename') | map('splitext') | map('first') | list }}"
